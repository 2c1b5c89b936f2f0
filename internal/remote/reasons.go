package remote

// ReasonMemoryExhausted is the reason of the 503 with which a node refuses a request, before it applies any of it.
const ReasonMemoryExhausted = "The server is buffering too many large requests. Retry, or send smaller ones."
