// Makes the calls that clients_test.go asks for with @camunda8/sdk: a JSON object a
// line, each way. The argument says which of its clients to use, grpc or rest.
import { AsyncLocalStorage } from 'node:async_hooks'
import { readFileSync } from 'node:fs'
import { basename } from 'node:path'
import { createInterface } from 'node:readline'
import { Camunda8 } from '@camunda8/sdk'

// The client logs to standard output, which is kept for the replies.
const reply = process.stdout.write.bind(process.stdout)
process.stdout.write = process.stderr.write.bind(process.stderr)

const tenantId = process.env.CAMUNDA_TENANT_ID
const poll = { worker: 'driver', timeout: 600_000, requestTimeout: 10_000, maxJobsToActivate: 1, tenantIds: tenantId && [tenantId] }

function grpc() {
  const requestId = new AsyncLocalStorage()
  const oAuthProvider = { getHeaders: async () => (requestId.getStore() ? { 'idempotency-key': requestId.getStore() } : {}) }
  const client = new Camunda8(process.env.ZEEBE_CLIENT_ID ? {} : { oAuthProvider }).getZeebeGrpcApiClient()
  return {
    topology: async () => ({ brokers: (await client.topology()).brokers.length }),
    deploy: async ({ files }) => ({ key: (await client.deployResource({ processFilename: files[0] })).deployments[0].process.processDefinitionKey }),
    start: async ({ process, variables }) => ({ key: (await client.createProcessInstance({ bpmnProcessId: process, variables })).processInstanceKey }),
    result: async ({ process, variables }) => ended(await client.createProcessInstanceWithResult({ bpmnProcessId: process, variables })),
    publish: ({ name, correlationKey, id }) => client.publishMessage({ name, correlationKey, messageId: id, timeToLive: 60_000 }),
    broadcast: ({ name, variables }) => client.broadcastSignal({ signalName: name, variables, tenantId }),
    cancel: ({ key, id }) => requestId.run(id, () => client.cancelProcessInstance(key)),
    activate: async ({ type }) => {
      const [job] = await client.activateJobs({ type, ...poll })
      return { key: job.key, variables: job.variables }
    },
    complete: ({ key, variables }) => client.completeJob({ jobKey: key, variables }),
    stream: ({ type }) =>
      new Promise((resolve) => {
        const taskHandler = (job) => {
          resolve({ key: job.key, variables: job.variables })
          return job.forward()
        }
        client.streamJobs({ type, worker: 'driver', timeout: 60_000, taskHandler })
      }),
  }
}

function rest() {
  const client = new Camunda8().getOrchestrationClusterApiClient()
  const resource = (path) => new File([readFileSync(path)], basename(path))
  return {
    topology: async () => ({ brokers: (await client.getTopology()).brokers.length }),
    deploy: async ({ files }) => ({ key: (await client.createDeployment({ resources: files.map(resource) })).processes[0].processDefinitionKey }),
    start: async ({ process, variables }) => ({ key: (await client.createProcessInstance({ processDefinitionId: process, variables })).processInstanceKey }),
    result: async ({ process, variables }) => ended(await client.createProcessInstance({ processDefinitionId: process, variables, awaitCompletion: true })),
    publish: async ({ name, correlationKey, id }) => ({ key: (await client.publishMessage({ name, correlationKey, messageId: id, timeToLive: 60_000 })).messageKey }),
    broadcast: async ({ name, variables }) => ({ key: (await client.broadcastSignal({ signalName: name, variables, tenantId })).signalKey }),
    cancel: ({ key }) => client.cancelProcessInstance({ processInstanceKey: key }),
    activate: async ({ type }) => {
      const [job] = (await client.activateJobs({ type, ...poll })).jobs
      return { key: job.jobKey, variables: job.variables }
    },
    complete: ({ key, variables }) => client.completeJob({ jobKey: key, variables }),
  }
}

const ended = ({ processInstanceKey, variables }) => ({ key: processInstanceKey, variables })

const calls = { grpc, rest }[process.argv[2]]()
for await (const line of createInterface({ input: process.stdin })) {
  const call = JSON.parse(line)
  const answer = await calls[call.call](call).catch((error) => ({ error: `${error} ${error.detail ?? ''}` }))
  reply(JSON.stringify(answer || {}) + '\n')
}
