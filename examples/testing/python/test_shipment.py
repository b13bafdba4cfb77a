"""Tests the shipment process against `millrace dev`, with Camunda's Python SDK."""

import asyncio
import os
import time
import unittest
import urllib.request

import camunda_orchestration_sdk as sdk

ADDRESS = os.environ.setdefault("CAMUNDA_REST_ADDRESS", "http://127.0.0.1:8080")
HOUR = 3_600_000


async def book_carrier(job: sdk.ConnectedJobContext) -> dict[str, object]:
    return {"customsRef": "CUSTOMS-" + job.variables["trackingNumber"]}


class ShipmentTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        urllib.request.urlopen(urllib.request.Request(ADDRESS + "/api/v1/purge", method="POST")).close()
        self.client = await self.enterAsyncContext(sdk.CamundaAsyncClient())
        self.now = int(time.time() * 1000)
        await self.advance(0)

    async def advance(self, milliseconds):
        self.now += milliseconds
        await self.client.pin_clock(data=sdk.ClockPinRequest(timestamp=self.now))

    async def active_elements(self, key):
        query = {"filter": {"processInstanceKey": key, "state": "ACTIVE"}}
        found = await self.client.search_element_instances(data=sdk.ElementInstanceSearchQuery.from_dict(query))
        return [element.element_id for element in found.items]

    async def test_a_shipment_closes_after_its_hold_and_its_return_window(self):
        await self.client.deploy_resources_from_files(["../../models/shipment.bpmn"])
        worker = self.client.create_job_worker(sdk.WorkerConfig("book-carrier", job_timeout_milliseconds=10_000), book_carrier)
        self.addCleanup(worker.stop)

        variables = {"trackingNumber": "KP-1", "port": "Oslo", "hold": "PT48H", "returnWindow": "P7D"}
        start = sdk.ProcessCreationById.from_dict({"processDefinitionId": "shipment", "variables": variables})
        key = (await self.client.create_process_instance(data=start)).process_instance_key
        cleared = sdk.MessagePublicationRequest(name="customs-cleared", correlation_key="CUSTOMS-KP-1", time_to_live=HOUR)
        await self.client.publish_message(data=cleared)

        # The worker runs beside the test, so this is the one thing to wait for.
        async with asyncio.timeout(60):
            while await self.active_elements(key) != ["hold"]:
                await asyncio.sleep(0.02)

        await self.advance(47 * HOUR)
        self.assertEqual(["hold"], await self.active_elements(key))
        await self.advance(HOUR)
        self.assertEqual(["return-window"], await self.active_elements(key))
        await self.advance(7 * 24 * HOUR)
        self.assertEqual("COMPLETED", (await self.client.get_process_instance(key)).state)


if __name__ == "__main__":
    unittest.main()
