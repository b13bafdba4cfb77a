package process

// enterScriptTask opens no waits for boundary events: the task is over before
// any could happen.
func (r *Runner) enterScriptTask(t *token) *failure {
	script := t.element.Script
	value, f := r.evaluateJSON(script.Expression)
	if f != nil {
		return f
	}
	result, f := document(script.Result, value)
	if f != nil {
		return f
	}
	r.emitStaged()
	r.deliver(t, &event{kind: scriptEvaluated, variables: result})
	return nil
}
