"""Sends the recorder's calls through pyzeebe, a stock client of Zeebe's gRPC protocol. See stock.go.

Each line of the input is one call, and each line of the output is one answer. The arguments are the nodes' gRPC addresses.
"""
import asyncio
import contextvars
import json
import sys

import grpc
from pyzeebe import ZeebeClient

current = contextvars.ContextVar("call")


class Stamp(grpc.aio.UnaryUnaryClientInterceptor):
    """Gives a call its deadline, and its request id unless the variables or the message carry that."""

    async def intercept_unary_unary(self, continuation, details, request):
        call = current.get()
        metadata = grpc.aio.Metadata(("idempotency-key", call["id"])) if call["header"] else None
        return await continuation(details._replace(timeout=call["seconds"], metadata=metadata), request)


async def send(client, call):
    body = call["body"]
    variables = body.get("variables", {})
    if not call["header"] and call["kind"] != "publish":
        variables["millraceRequestId"] = call["id"]
    match call["kind"]:
        case "start":
            return {"key": (await client.run_process(body["processDefinitionId"], variables)).process_instance_key}
        case "publish":
            return {"key": (await client.publish_message(body["name"], body["correlationKey"], variables, body["timeToLive"], body["messageId"])).key}
        case "signal":
            return {"key": (await client.broadcast_signal(body["signalName"], variables)).key}
        case "job":
            await client.zeebe_adapter.complete_job(call["target"], variables)
        case "cancel":
            await client.cancel_process_instance(call["target"])
        case "poll":
            jobs = client.zeebe_adapter.activate_jobs(body["type"], "stock", body["timeout"], body["maxJobsToActivate"], [], body["requestTimeout"])
            return {"jobs": [{"jobKey": str(job.key), "processInstanceKey": str(job.process_instance_key)} async for job in jobs]}
    return {}


async def answer(client, call):
    current.set(call)
    try:
        reply = await send(client, call) | {"code": "OK", "fromNode": True}
    except Exception as error:
        cause = error
        while cause and not isinstance(cause, grpc.aio.AioRpcError):
            cause = cause.__cause__ or cause.__context__
        if cause:
            details = dict(tuple(cause.trailing_metadata() or ())).get("grpc-status-details-bin", b"")
            reply = {"code": cause.code().name, "detail": cause.details(), "fromNode": b"ErrorInfo" in details, "reused": b"REQUEST_ID_REUSED" in details}
        else:
            reply = {"code": "CLIENT", "detail": repr(error)}
    print(json.dumps(reply | {"serial": call["serial"]}), flush=True)


async def main():
    options = [("grpc.initial_reconnect_backoff_ms", 200), ("grpc.max_reconnect_backoff_ms", 500), ("grpc.enable_http_proxy", 0)]
    clients = [ZeebeClient(grpc.aio.insecure_channel(address, options, interceptors=[Stamp()]), max_connection_retries=-1) for address in sys.argv[1:]]
    lines, tasks = asyncio.StreamReader(limit=1 << 22), set()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async for line in lines:
        call = json.loads(line)
        task = asyncio.create_task(answer(clients[call["node"]], call))
        tasks.add(task)
        task.add_done_callback(tasks.discard)


asyncio.run(main())
