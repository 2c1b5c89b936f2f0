package replicate

import (
	"context"
	"sync"
)

// A server omits past removals for a client whose Hello counts no document. That count must stay
// true until the server has read it, so the sessions of an empty database begin their pulls in turn.

// awaitFirstPull precedes the Hello of a client. It makes options.OnProgress end the turn once the
// database has a document or a position, and returns a function that ends it in any case.
func (e *Engine) awaitFirstPull(ctx context.Context, options *ClientOptions) (release func(), err error) {
	database := options.Handle.Database()
	if info := database.Info(); !options.Linked || !options.Pull || database.Subscription() == nil || info.DocumentCount+info.DeletedCount > 0 {
		return func() {}, nil
	}
	key := receiveLockKey{database: database} // No epoch has the id 0.
	if _, err := e.acquireReceiveLock(ctx, key, nil, func() {}); err != nil {
		return nil, err
	}
	release = sync.OnceFunc(func() { e.releaseReceiveLock(key) })
	// The Hello counts durable documents.
	if err := database.WaitUntilDurable(); err != nil {
		release()
		return nil, err
	}
	onProgress := options.OnProgress
	options.OnProgress = func(p Progress) {
		if p.Pull.Changed > 0 || p.Pull.HasInitialChanges() {
			release()
		}
		if onProgress != nil {
			onProgress(p)
		}
	}
	return release, nil
}
