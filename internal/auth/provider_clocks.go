package auth

import (
	"sync"
	"time"
)

// maxProviderLead bounds how far a token's issue time may be ahead of this server's clock, and so how long a revocation can refuse new tokens.
const maxProviderLead = time.Hour

// providerClocks holds how far the clock of each provider was seen ahead of this server's. A revocation is compared with
// issue times, so it must be stated in the provider's time.
type providerClocks struct {
	mutex sync.Mutex
	leads map[string]time.Duration
}

// observeTime takes a time, in whole seconds, that the clock of the provider name has reached.
func (c *providerClocks) observeTime(name string, observed time.Time) {
	lead := time.Until(observed)
	if lead <= 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leads == nil {
		c.leads = map[string]time.Duration{}
	}
	c.leads[name] = max(c.leads[name], min(lead, maxProviderLead)+time.Second)
}

func (c *providerClocks) getLead(name string) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.leads[name]
}
