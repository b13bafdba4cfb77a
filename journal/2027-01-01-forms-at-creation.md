# Looking a form up when its task is created

Date: 2027-01-01
Status: current

Camunda raises an incident when a task's form is missing, and an open task keeps its version of the form. We looked the form up only when a client read it,
so a deployment changed the form under an open task.

A step cannot read the catalog, because the replicas' nodes may know different versions. The task now asks in the way that a business rule task does, with an
envelope to its own slot. That costs one more log entry for each task with a deployed form, and such a task is not there yet when the request that led to it is acknowledged.

Creating the task at once and checking afterwards would have avoided the delay. It was weighed on paper only: a client could complete a task whose form turns out to be
missing, and the form's incident could collide with that of a listener.
