"""Makes the calls that clients_test.go asks for with pyzeebe: a JSON object a line, each way."""

import asyncio
import contextvars
import json
import os
import sys

import grpc
from grpc_health.v1.health_pb2 import HealthCheckResponse
from pyzeebe import ZeebeClient
from pyzeebe.channel.oauth_channel import create_oauth2_client_credentials_channel

request_id = contextvars.ContextVar("request_id", default=None)
tenant = os.environ.get("CAMUNDA_TENANT_ID")


class RequestIds(grpc.aio.UnaryUnaryClientInterceptor):
    async def intercept_unary_unary(self, continuation, details, request):
        if request_id.get():
            details.metadata.add("idempotency-key", request_id.get())
        return await continuation(details, request)


async def topology(client):
    health = await client.healthcheck()
    return {"brokers": len((await client.topology()).brokers) if health.status == HealthCheckResponse.SERVING else 0}


async def deploy(client, files):
    return {"key": (await client.deploy_resource(*files, tenant_id=tenant)).deployments[0].process_definition_key}


async def start(client, process, variables):
    return {"key": (await client.run_process(process, variables, tenant_id=tenant)).process_instance_key}


async def result(client, process, variables):
    ended = await client.run_process_with_result(process, variables, tenant_id=tenant)
    return {"key": ended.process_instance_key, "variables": ended.variables}


async def publish(client, name, correlationKey, id):
    return {"key": (await client.publish_message(name, correlationKey, message_id=id, tenant_id=tenant)).key}


async def broadcast(client, name, variables):
    return {"key": (await client.broadcast_signal(name, variables, tenant_id=tenant)).key}


async def cancel(client, key, id):
    request_id.set(id)
    await client.cancel_process_instance(int(key))
    return {}


async def activate(client, type):
    async for job in client.zeebe_adapter.activate_jobs(type, "driver", 600_000, 1, [], 10_000, tenant_ids=tenant and [tenant]):
        return {"key": job.key, "variables": dict(job.variables)}
    raise LookupError("there is no job")


async def complete(client, key, variables):
    await client.zeebe_adapter.complete_job(int(key), variables)
    return {}


async def stream(client, type):
    async for job in client.zeebe_adapter.stream_activate_jobs(type, "driver", 60_000, [], 120, tenant_ids=tenant and [tenant]):
        return {"key": job.key, "variables": dict(job.variables)}


def connect():
    if "ZEEBE_CLIENT_ID" in os.environ:
        return create_oauth2_client_credentials_channel()
    return grpc.aio.insecure_channel(os.environ["ZEEBE_ADDRESS"], interceptors=[RequestIds()])


async def main():
    client = ZeebeClient(connect(), max_connection_retries=-1)
    while line := await asyncio.to_thread(sys.stdin.readline):
        call = json.loads(line)
        try:
            reply = await asyncio.create_task(globals()[call.pop("call")](client, **call))
        except Exception as error:
            reply = {"error": repr(error)}
        print(json.dumps(reply), flush=True)


asyncio.run(main())
