"""Kestrel's shipment worker, on pyzeebe. ZEEBE_ADDRESS names the cluster."""

import asyncio

from pyzeebe import ZeebeTaskRouter, ZeebeWorker, create_insecure_channel

tasks = ZeebeTaskRouter()


# A job may be handed out twice, so this is idempotent: the reference depends only on the shipment.
@tasks.task(task_type="book-carrier", timeout_ms=10_000)
async def book_carrier(trackingNumber: str) -> dict[str, str]:
    return {"customsRef": f"CUSTOMS-{trackingNumber}"}


@tasks.task(task_type="reroute", timeout_ms=10_000)
async def reroute() -> dict[str, str]:
    return {"port": "Antwerp"}


async def main() -> None:
    # By default pyzeebe stops retrying permanently after ten connection failures.
    worker = ZeebeWorker(create_insecure_channel(), name="kestrel-python", max_connection_retries=-1)
    worker.include_router(tasks)
    await worker.work()


if __name__ == "__main__":
    asyncio.run(main())
