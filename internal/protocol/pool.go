package protocol

import (
	"sync"
	"weak"
)

// A weakPool reuses the value that was returned last, and keeps none past a garbage collection. It is for values of
// megabytes, of which a sync.Pool would build one for each processor. The zero value is ready. See journal/typical-catch-up.md.
type weakPool[T any] struct {
	mutex sync.Mutex
	idle  []weak.Pointer[T]
}

// takeValue returns a zero value if none is idle.
func (p *weakPool[T]) takeValue() *T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 {
		value := p.idle[len(p.idle)-1].Value()
		if p.idle = p.idle[:len(p.idle)-1]; value != nil {
			return value
		}
	}
	return new(T)
}

// returnValue ends the caller's use of value.
func (p *weakPool[T]) returnValue(value *T) {
	pointer := weak.Make(value)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, pointer)
}
