package kv

// A Loader fills a new engine with batches of bounded size.
type Loader struct {
	*Engine
	// Batch is replaced by each Flush. The owner closes the last one.
	Batch    Batch
	maxBytes int
}

// NewLoader returns a loader whose batch is full at maxBatchBytes.
func (e *Engine) NewLoader(maxBatchBytes int) *Loader { return &Loader{e, e.NewBatch(), maxBatchBytes} }

// FlushIfFull is Flush if the batch is full.
func (l *Loader) FlushIfFull() error {
	if l.Batch.Len() < l.maxBytes {
		return nil
	}
	return l.Flush()
}

// Flush applies the batch, and starts another.
func (l *Loader) Flush() error {
	defer func() {
		l.Batch.Close()
		l.Batch = l.NewBatch()
	}()
	_, err := l.Apply(Commit{Batch: l.Batch})
	return err
}
