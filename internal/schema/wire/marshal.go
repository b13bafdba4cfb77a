package wire

// Marshal encodes a message, such as the body of a call.
func Marshal(m interface{ MarshalVT() ([]byte, error) }) []byte {
	b, _ := m.MarshalVT() // Generated code has no error to give.
	return b
}
