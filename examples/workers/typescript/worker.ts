// Kestrel's shipment worker, on @camunda8/sdk. ZEEBE_GRPC_ADDRESS names the cluster.
import { Camunda8 } from '@camunda8/sdk'

const zeebe = new Camunda8().getZeebeGrpcApiClient()
const options = { id: 'kestrel-typescript', timeout: 10_000 }

// A job may be handed out twice, so the reference depends on the shipment alone.
zeebe.createWorker<{ trackingNumber: string }>({
  ...options,
  taskType: 'book-carrier',
  taskHandler: (job) => job.complete({ customsRef: `CUSTOMS-${job.variables.trackingNumber}` }),
})

zeebe.createWorker({
  ...options,
  taskType: 'reroute',
  taskHandler: (job) => job.complete({ port: 'Antwerp' }),
})
