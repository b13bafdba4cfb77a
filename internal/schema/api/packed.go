package api

import "github.com/millrace-io/millrace/internal/model/variables"

// SetDocument gives a job its variables.
func (j *Job) SetDocument(doc variables.Packed) {
	j.Variables = doc.Bytes()
	j.PackedVariables = nil
	if doc.Saved() > 0 {
		j.Variables, j.PackedVariables = j.PackedVariables, j.Variables
	}
}

// Document returns the variables of a job that a node has described, whether or not they are packed.
func (j *Job) Document() variables.Packed {
	if len(j.PackedVariables) == 0 {
		return variables.Plain(j.Variables)
	}
	doc, ok := variables.Stored(j.PackedVariables)
	if !ok {
		panic("a job's packed variables are damaged")
	}
	return doc
}

// Unpack makes a job's variables JSON.
func (j *Job) Unpack() (err error) {
	if len(j.PackedVariables) > 0 {
		j.Variables, _, err = variables.Unpack(j.PackedVariables)
		j.PackedVariables = nil
	}
	return err
}

// UnpackedSize returns about the size that a job has for its worker.
func (j *Job) UnpackedSize() int { return j.SizeVT() + j.Document().Saved() }
