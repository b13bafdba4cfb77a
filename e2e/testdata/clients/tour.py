"""Gets each kind of reply with Camunda's generated Python SDK, which raises if a required member is missing."""

import time

import camunda_orchestration_sdk as sdk

client = sdk.CamundaClient()


def search(method, query, **filter):
    return method(data=query.from_dict({"filter": filter})).items


assert client.get_topology().cluster_size == 1
deployed = client.deploy_resources_from_files(["tour.bpmn", "review.form", "../../../examples/models/customs-check.dmn"])
assert (len(deployed.processes), len(deployed.decisions), len(deployed.forms)) == (2, 2, 1)
[definition] = search(client.search_process_definitions, sdk.ProcessDefinitionSearchQuery, processDefinitionId="tour")
assert client.get_process_definition(definition.process_definition_key).version == 1
assert "tour-child" in client.get_process_definition_xml(definition.process_definition_key)
assert client.get_start_process_form(definition.process_definition_key).form_id == "review"
client.get_status()

[decision] = search(client.search_decision_definitions, sdk.DecisionDefinitionSearchQuery, decisionDefinitionId="customs-check")
[file] = search(client.search_decision_requirements, sdk.DecisionRequirementsSearchQuery)
assert client.get_decision_definition(decision.decision_definition_key).decision_requirements_key == file.decision_requirements_key
assert client.get_decision_requirements(file.decision_requirements_key).resource_name == "customs-check.dmn"
inputs = {"country": "NL", "items": [{"price": 2, "quantity": 3}]}
evaluation = client.evaluate_decision(data=sdk.DecisionEvaluationByID.from_dict({"decisionDefinitionId": "customs-check", "variables": inputs}))
assert "green" in evaluation.output and evaluation.failure_message is None

start = sdk.ProcessCreationById.from_dict({"processDefinitionId": "tour", "businessId": "T-1", "variables": {"port": "Oslo"}})
started = client.create_process_instance(data=start)
key = started.process_instance_key
assert started.business_id == "T-1"
assert client.get_process_instance(key).end_date is None

assert search(client.search_jobs, sdk.JobSearchQuery, processInstanceKey=key)[0].type_ == "weigh"
assert search(client.search_message_subscriptions, sdk.MessageSubscriptionSearchQuery, processInstanceKey=key)[0].correlation_key == "Oslo"
assert client.get_process_definition_instance_statistics().items[0].active_instances_without_incident_count == 1
by_version = sdk.ProcessDefinitionInstanceVersionStatisticsQuery.from_dict({"filter": {"processDefinitionId": "tour"}})
assert client.get_process_definition_instance_version_statistics(data=by_version).items[0].process_definition_version == 1

activation = sdk.JobActivationRequest(type_="weigh", timeout=60_000, max_jobs_to_activate=1)
[job] = client.activate_jobs(data=activation).jobs
client.fail_job(job.job_key, data=sdk.JobFailRequest(retries=0, error_message="no scales"))
[incident] = search(client.search_incidents, sdk.IncidentSearchQuery, processInstanceKey=key, state="ACTIVE")
[element] = search(client.search_element_instances, sdk.ElementInstanceSearchQuery, processInstanceKey=key, state="ACTIVE")
assert (incident.job_key, element.incident_key) == (job.job_key, incident.incident_key)
statistics = client.get_process_definition_statistics(definition.process_definition_key).items
assert [(s.element_id, s.incidents) for s in statistics if not s.completed] == [(element.element_id, 1)]
assert client.get_incident(incident.incident_key).error_message == "no scales"
assert client.get_element_instance(element.element_instance_key).has_incident
client.update_job(job.job_key, data=sdk.JobUpdateRequest.from_dict({"changeset": {"retries": 1}}))
client.resolve_incident(incident.incident_key)
[job] = client.activate_jobs(data=activation).jobs
client.complete_job(job.job_key, data=sdk.JobCompletionRequest.from_dict({"variables": {"weight": 3}}))
[weight] = search(client.search_variables, sdk.VariableSearchQuery, processInstanceKey=key, name="weight")
assert weight.value == "3"

client.pin_clock(data=sdk.ClockPinRequest(timestamp=int(time.time() * 1000) + 30_000))  # This waits until the form is looked up.
[task] = search(client.search_user_tasks, sdk.UserTaskSearchQuery, processInstanceKey=key, state="CREATED")
assert task.assignee is None
client.assign_user_task(task.user_task_key, data=sdk.UserTaskAssignmentRequest(assignee="ada"))
assert client.get_user_task(task.user_task_key).assignee == "ada"
assert client.get_user_task_form(task.user_task_key).form_id == "review"
assert len(client.search_user_task_variables(task.user_task_key).items) == 2
assert len(client.search_user_task_effective_variables(task.user_task_key).items) == 2
client.complete_user_task(task.user_task_key)

client.pin_clock(data=sdk.ClockPinRequest(timestamp=int(time.time() * 1000) + 60_000))  # This waits for the child.
[child] = search(client.search_process_instances, sdk.ProcessInstanceSearchQuery, parentProcessInstanceKey=key)
assert child.state == "COMPLETED" and child.end_date is not None
assert len(client.get_process_instance_call_hierarchy(child.process_instance_key)) == 2
assert client.get_process_instance_statistics(child.process_instance_key).items[0].completed == 1
assert search(client.search_process_instances, sdk.ProcessInstanceSearchQuery, processDefinitionId="none") == []

assert search(client.search_incidents, sdk.IncidentSearchQuery, processInstanceKey=key)[0].state == "RESOLVED"
assert search(client.search_user_tasks, sdk.UserTaskSearchQuery, processInstanceKey=key, state="COMPLETED")[0].completion_date
assert search(client.search_jobs, sdk.JobSearchQuery, processInstanceKey=key, state="COMPLETED")[0].end_time
[closed] = search(client.search_message_subscriptions, sdk.MessageSubscriptionSearchQuery, processInstanceKey=key)
assert closed.message_subscription_state == "DELETED"
by_id = sdk.ElementInstanceSearchQuery.from_dict({"filter": {"processInstanceKey": key}, "sort": [{"field": "elementId", "order": "DESC"}]})
last = client.search_element_instances(data=by_id).items[0]
assert (last.element_id, last.state) == ("weigh", "COMPLETED")
assert len(client.get_process_instance_sequence_flows(key).items) == 3
expression = sdk.ExpressionEvaluationRequest(expression="=1 + 2")
assert client.evaluate_expression(data=expression).result == 3

client.deploy_resources_from_files(["tour-history.bpmn"])
start = sdk.ProcessCreationById.from_dict({"processDefinitionId": "tour-history", "variables": inputs, "tags": ["urgent"]})
tagged = client.create_process_instance(data=start).process_instance_key
[listener] = client.activate_jobs(data=sdk.JobActivationRequest(type_="pick-inspector", timeout=60_000, max_jobs_to_activate=1)).jobs
assert (listener.kind, listener.user_task.assignee, listener.tags) == ("TASK_LISTENER", None, ["urgent"])
correction = sdk.JobCompletionRequest.from_dict({"result": {"type": "userTask", "corrections": {"assignee": "ada"}}})
client.complete_job(listener.job_key, data=correction)
assert client.correlate_message(data=sdk.MessageCorrelationRequest(name="release", correlation_key="NL")).process_instance_key == tagged
[task] = search(client.search_user_tasks, sdk.UserTaskSearchQuery, processInstanceKey=tagged)
assert (task.state, task.assignee) == ("CANCELED", "ada")
assert "green" in search(client.search_decision_instances, sdk.DecisionInstanceSearchQuery, processInstanceKey=tagged)[0].result
[received] = search(client.search_correlated_message_subscriptions, sdk.CorrelatedMessageSubscriptionSearchQuery, processInstanceKey=tagged)
assert received.element_id == "released"

assert client.publish_message(data=sdk.MessagePublicationRequest(name="unheard", correlation_key="k")).message_key
assert client.broadcast_signal(data=sdk.SignalBroadcastRequest(signal_name="unheard")).signal_key
batch = client.resolve_process_instance_incidents(key)
assert client.get_batch_operation(batch.batch_operation_key).errors == []
assert len(client.search_batch_operations().items) == 1
deletion = client.delete_resource(definition.process_definition_key, data=None)
assert deletion.resource_key == definition.process_definition_key

erasure = client.delete_process_instances_batch_operation(
    data=sdk.ProcessInstanceDeletionBatchOperationRequest.from_dict({"filter": {"processDefinitionId": "tour-child"}})
)
assert client.get_batch_operation(erasure.batch_operation_key).batch_operation_type == "DELETE_PROCESS_INSTANCE"
assert len(client.search_batch_operations().items) == 2

client.deploy_resources_from_files(["tour-waits.bpmn"])
caller = client.create_process_instance(data=sdk.ProcessCreationById.from_dict({"processDefinitionId": "tour-caller"})).process_instance_key
[wait] = search(client.search_element_instance_wait_states, sdk.ElementInstanceWaitStateQuery, processInstanceKey=caller)
assert wait.details.wait_state_type == "CHILD"
