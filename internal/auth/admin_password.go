package auth

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/store"
)

// Depots replicate every user's record, so that of an admin holds only the id of the password. The salt and
// the hash stay in the metadata of the hubs, which exchange them. A depot asks a hub to check an admin's login.

const (
	// PasswordCheckPath is the endpoint that answers a PasswordCheck with a PasswordCheckReply.
	PasswordCheckPath = "/_password_check"
	// passwordHashPrefix, in the metadata of DatabaseName, is followed by a password id in hexadecimal. The value is the salt and then the hash.
	passwordHashPrefix = "auth/password/"
	saltBytes          = 32
)

// ErrPasswordCheckUnavailable reports the login of an admin on a depot that reaches no hub.
var ErrPasswordCheckUnavailable = errors.New("only a hub can check an admin's password, and none answered; use this node's configured admin")

// getPasswordID returns the SHA-256 of the salt and the hash, which permits no guess without the salt. It is empty if r has no password.
func (r userRecord) getPasswordID() []byte {
	if len(r.Salt) == 0 {
		return r.PasswordHash
	}
	id := sha256.Sum256(slices.Concat(r.Salt, r.PasswordHash))
	return id[:]
}

// loadPasswordHash returns user with its salt and hash, or unchanged if this server lacks them.
func (a *Authenticator) loadPasswordHash(user userRecord) (userRecord, error) {
	if len(user.Salt) > 0 {
		return user, nil
	}
	stored, err := a.replica.handle.Load().Database().GetMetadata(passwordHashPrefix + hex.EncodeToString(user.PasswordHash))
	if len(stored) > saltBytes {
		user.Salt, user.PasswordHash = stored[:saltBytes], stored[saltBytes:]
	}
	return user, err
}

func (a *Authenticator) storePasswordHash(saltAndHash []byte) error {
	id := sha256.Sum256(saltAndHash)
	return a.replica.handle.Load().Database().PutMetadata(store.MetadataEntry{Key: passwordHashPrefix + hex.EncodeToString(id[:]), Value: saltAndHash})
}

// placePasswordHash returns the record to publish for user: without the hash for an admin, and otherwise with it.
func (a *Authenticator) placePasswordHash(user userRecord) (userRecord, error) {
	if !user.Admin {
		return a.loadPasswordHash(user)
	} else if len(user.Salt) == 0 {
		return user, nil
	}
	err := a.storePasswordHash(slices.Concat(user.Salt, user.PasswordHash))
	user.Salt, user.PasswordHash = nil, user.getPasswordID()
	return user, err
}

// moveAdminPasswordHashes rewrites each admin of which a statement holds a hash, as one of release 0.4.0 does. It requires writeMutex.
func (a *Authenticator) moveAdminPasswordHashes() error {
	var batch recordBatch
	for _, user := range a.replica.listAccounts() {
		if !user.record.Admin {
			continue
		}
		stored, err := readRecord[userRecord](a.replica.handle.Load(), userPrefix+user.principal.Name)
		if err == nil && slices.ContainsFunc(stored.statements, holdsPasswordHash) {
			stored.value, err = a.placePasswordHash(stored.value)
			addUpdate(&batch, stored, stored.value)
		}
		if err != nil {
			return err
		}
	}
	return a.replica.commit(&batch)
}

// keepPasswordHashes precedes the replacement of a user's statements with added. If the user became an admin in a change
// that this hub had lost, they hold the only hash.
func (a *Authenticator) keepPasswordHashes(previous storedRecord, added []statement.Statement) error {
	if !strings.HasPrefix(previous.id, userPrefix) || !slices.ContainsFunc(added, func(s statement.Statement) bool { return !holdsPasswordHash(s) }) {
		return nil
	}
	for _, s := range previous.statements {
		var user userRecord
		if json.Unmarshal(s.Content, &user) == nil && len(user.Salt) > 0 {
			if err := a.storePasswordHash(slices.Concat(user.Salt, user.PasswordHash)); err != nil {
				return err
			}
		}
	}
	return nil
}

func holdsPasswordHash(s statement.Statement) bool {
	var user userRecord
	return json.Unmarshal(s.Content, &user) == nil && len(user.Salt) > 0
}

// ListPasswordHashes returns the salt and hash of each user whose record has only their id. Admins are few, so hubs send each other all.
func (a *Authenticator) ListPasswordHashes() (hashes [][]byte, err error) {
	if err := a.replica.refresh(); err != nil {
		return nil, err
	}
	for _, user := range a.replica.listAccounts() {
		if loaded, err := a.loadPasswordHash(user.record); err != nil {
			return nil, err
		} else if len(loaded.Salt) > len(user.record.Salt) {
			hashes = append(hashes, slices.Concat(loaded.Salt, loaded.PasswordHash))
		}
	}
	return hashes, nil
}

// acceptPasswordHashes stores those of another hub's ListPasswordHashes that this one lacks. They may precede their users.
func (a *Authenticator) acceptPasswordHashes(hashes [][]byte) error {
	for _, saltAndHash := range hashes {
		if len(saltAndHash) != saltBytes+argonHashBytes {
			return fmt.Errorf("%w: an element of password_hashes has %d bytes, expected %d", ErrInvalidRequest, len(saltAndHash), saltBytes+argonHashBytes)
		}
		id := sha256.Sum256(saltAndHash)
		stored, err := a.loadPasswordHash(userRecord{PasswordHash: id[:]})
		if err == nil && len(stored.Salt) == 0 {
			err = a.storePasswordHash(saltAndHash)
			a.announcePasswordChange()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Authenticator) exchangePasswordHashes(call ExchangeCall) error {
	hashes, err := a.ListPasswordHashes()
	if err != nil {
		return err
	}
	reply, err := call(ExchangeRequest{PasswordHashes: append([][]byte{}, hashes...)})
	if err == nil && reply.IsCatchingUp {
		err = ErrHubCatchingUp
	}
	return cmp.Or(err, a.acceptPasswordHashes(reply.PasswordHashes))
}

// ObservePasswordChanges sets a function, which must not block, that is called when a peer may have or lack the hash of an admin's password.
func (a *Authenticator) ObservePasswordChanges(observe func()) { a.passwordObserver.Store(&observe) }

func (a *Authenticator) announcePasswordChange() {
	if observe := a.passwordObserver.Load(); observe != nil {
		(*observe)()
	}
}

// A PasswordCheck asks whether Password is the one that the record of the user Name identifies by PasswordID.
type PasswordCheck struct {
	Name       string `json:"name"`
	PasswordID []byte `json:"password_id"`
	Password   []byte `json:"password"`
}

// A PasswordCheckReply answers a PasswordCheck.
type PasswordCheckReply struct {
	IsValid bool `json:"valid"`
}

// CheckPassword answers the request of a depot. A wrong password counts as a failed login from that depot's address.
func (a *Authenticator) CheckPassword(request *http.Request, check PasswordCheck) (PasswordCheckReply, error) {
	if err := a.replica.refresh(); err != nil {
		return PasswordCheckReply{}, err
	}
	user := a.replica.getAccount(check.Name)
	// Depots may be each other's upstreams; a request that comes back is not forwarded again.
	if _, isForwarding := a.forwardedNames.Load(check.Name + PasswordCheckPath); isForwarding || user == nil || !bytes.Equal(user.record.getPasswordID(), check.PasswordID) {
		return PasswordCheckReply{}, ErrPasswordCheckUnavailable
	}
	_, err := a.verifyAccount(request, user, string(check.Password))
	if errors.Is(err, ErrWrongPassword) {
		return PasswordCheckReply{}, nil
	}
	return PasswordCheckReply{IsValid: err == nil}, err
}

// matchPassword compares password with the user's hash, or has a hub do that.
func (a *Authenticator) matchPassword(ctx context.Context, user *account, password string) (bool, error) {
	stored, err := a.loadPasswordHash(user.record)
	switch name := user.principal.Name; {
	case err != nil:
		return false, err
	case len(stored.Salt) > 0:
		hash, err := a.computePasswordHash(ctx, password, stored.Salt)
		return hmac.Equal(hash, stored.PasswordHash), err
	case a.options.Role == RoleHub:
		return false, missingRecordError{fmt.Errorf("%w: this server lacks the password hash of %q; if no other hub has it, set the password again", ErrUnauthorized, name)}
	case a.options.ForwardPasswordCheck == nil:
		return false, ErrPasswordCheckUnavailable
	default:
		a.forwardedNames.Store(name+PasswordCheckPath, true)
		defer a.forwardedNames.Delete(name + PasswordCheckPath)
		isValid, err := a.options.ForwardPasswordCheck(ctx, PasswordCheck{name, stored.PasswordHash, []byte(password)})
		if err != nil {
			// The cause can name the upstream's address, which the client need not know.
			a.options.Logger.Warn("request was not forwarded to a hub", "path", PasswordCheckPath, "name", name, "error", err)
			return false, ErrPasswordCheckUnavailable
		}
		return isValid, nil
	}
}

// RequestPasswordCheck sends check to the server at serverURL. header holds the credential, unless serverURL does.
func RequestPasswordCheck(ctx context.Context, client *http.Client, serverURL string, header http.Header, check PasswordCheck) (isValid bool, err error) {
	var reply PasswordCheckReply
	body, err := json.Marshal(check)
	if err == nil {
		err = callServer(ctx, client, http.MethodPost, serverURL, PasswordCheckPath, header, body, &reply)
	}
	return reply.IsValid, err
}
