package auth

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/auth/provider"
	"github.com/portmere/coppice/internal/store"
)

// The keys of a provider are a record of their own, so that a hub which stores them cannot undo another's change of the settings.
const (
	providerPrefix     = "provider:"
	providerKeysPrefix = "provider-keys:"

	// keyRefreshInterval bounds how long a key outlasts its withdrawal. An unverified token causes a fetch after minKeyRefreshInterval.
	keyRefreshInterval    = 5 * time.Minute
	minKeyRefreshInterval = 10 * time.Second
)

type providerRecord struct {
	provider.Settings
	IsRemoved bool  `json:"removed,omitzero"`
	UpdatedAt int64 `json:"updated_at_ms"`
}

// mergeConflict lets a removal prevail, and otherwise the later change.
func (r providerRecord) mergeConflict(other providerRecord) providerRecord {
	if other.IsRemoved && !r.IsRemoved || other.IsRemoved == r.IsRemoved && other.UpdatedAt > r.UpdatedAt {
		return other
	}
	return r
}

type providerKeysRecord struct {
	Issuer    string   `json:"issuer"`
	Keys      []string `json:"keys"`
	FetchedAt int64    `json:"fetched_at_ms"`
}

func (r providerKeysRecord) mergeConflict(other providerKeysRecord) providerKeysRecord {
	if other.FetchedAt > r.FetchedAt {
		return other
	}
	return r
}

// applyProvider loads both records of the provider name. If either is unreadable, its tokens are refused.
func (r *replica) applyProvider(handle *store.Handle, name string) error {
	settings, settingsError := loadRecord[providerRecord](r, handle, providerPrefix+name)
	keys, keysError := loadRecord[providerKeysRecord](r, handle, providerKeysPrefix+name)
	if keys.value.Issuer != settings.value.Issuer {
		keys.value.Keys = nil
	}
	setEntry(r, r.providers, name, provider.NewVerifier(settings.value.Settings, keys.value.Keys), settings.exists() && !settings.value.IsRemoved)
	return errors.Join(settingsError, keysError)
}

// ListProviders returns the settings by name.
func (a *Authenticator) ListProviders() (map[string]provider.Settings, error) {
	err := a.replica.refresh()
	a.replica.mutex.RLock()
	defer a.replica.mutex.RUnlock()
	listed := map[string]provider.Settings{}
	for name, verifier := range a.replica.providers {
		listed[name] = verifier.Settings
	}
	return listed, err
}

// PutProvider makes every hub and depot accept the provider's tokens. It fails unless this hub can fetch the provider's keys.
func (a *Authenticator) PutProvider(ctx context.Context, name string, settings provider.Settings) error {
	if a.options.Role != RoleHub {
		return fmt.Errorf("%w; this node is a %s", ErrNotHub, a.options.Role)
	}
	err := ValidateName(name)
	if err == nil && (settings.Issuer == "" || settings.Audience == "" || len(settings.GroupMap) > 0 && settings.GroupPrefix != "") {
		err = errors.New("a provider needs an issuer and an audience, and takes either a group map or a group prefix")
	}
	var keys []string
	if err == nil {
		keys, err = a.fetchProviderKeys(ctx, name, settings)
	}
	if err == nil && len(keys) == 0 {
		err = errors.New("the provider has no public signing key")
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return a.updateRecords(func(batch *recordBatch) error {
		for _, value := range slices.Sorted(maps.Keys(settings.GroupMap)) {
			if err := a.checkParents([]string{settings.GroupMap[value]}, ""); err != nil {
				return err
			}
		}
		if other, _ := a.replica.findProvider(settings.Issuer, []string{settings.Audience}); other != "" && other != name {
			return fmt.Errorf("%w: provider %q has the same issuer and audience", ErrNameInUse, other)
		}
		return errors.Join(a.addProviderKeys(batch, name, settings.Issuer, keys), a.addProviderUpdate(batch, name, providerRecord{Settings: settings}))
	})
}

// RemoveProvider ends the sessions of the provider's users, and revokes the tokens that it has issued so far.
func (a *Authenticator) RemoveProvider(name string) error {
	return a.updateRecords(func(batch *recordBatch) error {
		if err := a.addProviderUpdate(batch, name, providerRecord{IsRemoved: true}); err != nil {
			return err
		}
		// The revocation outlasts a later PutProvider.
		revocation, err := readRecord[revocationRecord](a.replica.handle.Load(), revocationPrefix+formatProviderUser(name, allProviderUsers))
		cutoff := max(time.Now().Add(a.providerClocks.getLead(name)).UnixMilli()+1, revocation.value.EnrolledBefore)
		addUpdate(batch, revocation, revocationRecord{EnrolledBefore: cutoff, IsFinal: true})
		return err
	})
}

func (a *Authenticator) addProviderUpdate(batch *recordBatch, name string, updated providerRecord) error {
	if a.replica.getProvider(name) == nil && updated.IsRemoved {
		return fmt.Errorf("provider %.200q: %w", name, ErrNotFound)
	}
	previous, err := readRecord[providerRecord](a.replica.handle.Load(), providerPrefix+name)
	updated.UpdatedAt = max(time.Now().UnixMilli(), previous.value.UpdatedAt+1)
	addUpdate(batch, previous, updated)
	return err
}

func (a *Authenticator) addProviderKeys(batch *recordBatch, name, issuer string, keys []string) error {
	previous, err := readRecord[providerKeysRecord](a.replica.handle.Load(), providerKeysPrefix+name)
	if previous.value.Issuer != issuer || !slices.Equal(previous.value.Keys, keys) {
		addUpdate(batch, previous, providerKeysRecord{issuer, keys, max(time.Now().UnixMilli(), previous.value.FetchedAt+1)})
	}
	return err
}

func (a *Authenticator) fetchProviderKeys(ctx context.Context, name string, settings provider.Settings) ([]string, error) {
	fetched, err := provider.FetchKeys(ctx, settings)
	if err == nil {
		a.providerClocks.observeTime(name, fetched.Time)
	}
	return fetched.Keys, err
}

// refreshProviderKeys keeps the stored keys of a provider that it cannot reach. It does nothing within minKeyRefreshInterval of its last run.
func (a *Authenticator) refreshProviderKeys(ctx context.Context) {
	if time.Since(a.keyRefreshTime) < minKeyRefreshInterval {
		return
	}
	defer func() { a.keyRefreshTime = time.Now() }()
	providers, _ := a.ListProviders()
	for _, name := range slices.Sorted(maps.Keys(providers)) {
		keys, err := a.fetchProviderKeys(ctx, name, providers[name])
		if err == nil {
			err = a.updateRecords(func(batch *recordBatch) error {
				if current := a.replica.getProvider(name); current == nil || current.Issuer != providers[name].Issuer {
					return nil
				}
				return a.addProviderKeys(batch, name, providers[name].Issuer, keys)
			})
		}
		if err != nil && ctx.Err() == nil {
			a.options.Logger.Warn("cannot refresh the keys of a provider; the stored ones stay in force", "provider", name, "error", err)
		}
	}
}

// followProviderKeys runs on a hub. It closes each channel of keyRefreshRequests after a refresh.
func (a *Authenticator) followProviderKeys(ctx context.Context) {
	for timer := time.After(minKeyRefreshInterval); ; {
		select {
		case done := <-a.keyRefreshRequests:
			a.refreshProviderKeys(ctx)
			close(done)
		case <-timer:
			a.refreshProviderKeys(ctx)
			timer = time.After(keyRefreshInterval)
		case <-ctx.Done():
			return
		}
	}
}
