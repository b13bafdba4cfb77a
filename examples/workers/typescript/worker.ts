// A worker for the shipment process, using @camunda8/sdk. ZEEBE_GRPC_ADDRESS names the cluster.
import { Camunda8 } from '@camunda8/sdk'

const zeebe = new Camunda8().getZeebeGrpcApiClient()
const options = { id: 'kestrel-typescript', timeout: 10_000 }

// A job may be handed out twice, so this is idempotent: the reference depends only on the shipment.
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
