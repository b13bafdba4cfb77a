package record

// MaxSignOuts is how many tokens that have not expired can be signed out at once.
const MaxSignOuts = 10_000
