package variables

// RequestID names the variable that carries the request id of a client that can set no header.
const RequestID = "millraceRequestId"
