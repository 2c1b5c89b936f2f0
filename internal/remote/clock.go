package remote

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"
)

// Clock collects evidence of the true time for a device whose own clock may be behind, even at
// 1970. The zero value is ready and safe for concurrent use. See journal/device-clocks.md.
type Clock struct {
	// Each observation replaces the last, so a wrong one does not persist.
	issueUnixTime atomic.Int64
	response      atomic.Pointer[responseTimes]
}

type responseTimes struct{ server, local time.Time }

// ObserveIssueTime records when the credential that is about to be used was issued.
func (c *Clock) ObserveIssueTime(issueTime time.Time) { c.issueUnixTime.Store(issueTime.Unix()) }

func (c *Clock) observeResponse(response *http.Response) {
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		c.response.Store(&responseTimes{date, time.Now()})
	}
}

// EstimateTime returns the latest of the local time, the issue time and the time of the server that last responded.
func (c *Clock) EstimateTime() time.Time {
	estimate := getLater(time.Now(), time.Unix(c.issueUnixTime.Load(), 0))
	if response := c.response.Load(); response != nil {
		estimate = getLater(estimate, response.server.Add(time.Since(response.local)))
	}
	return estimate
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// tolerateSlowClock makes config accept a certificate of its private authorities that is not
// valid yet by the local clock. It leaves a config with verification of its own unchanged.
func (c *Clock) tolerateSlowClock(config *tls.Config) {
	if config.RootCAs == nil || config.ServerName == "" || config.InsecureSkipVerify || config.VerifyConnection != nil || config.VerifyPeerCertificate != nil {
		return
	}
	config.InsecureSkipVerify = true // VerifyConnection replaces the verification.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool(), DNSName: config.ServerName, CurrentTime: time.Now()}
		if config.Time != nil {
			options.CurrentTime = config.Time()
		}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		if err := c.verifyCertificate(state.PeerCertificates[0], options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
}

// verifyCertificate requires a chain that is valid at one time, no earlier than options.CurrentTime.
// A certificate from the future proves that the local clock is behind, so the issue time then applies too.
// The Date of a response does not: a wrong one would fail every handshake, so no response could replace it.
func (c *Clock) verifyCertificate(leaf *x509.Certificate, options x509.VerifyOptions) (err error) {
	const maxChainLength = 4
	for range maxChainLength + 1 {
		_, err = leaf.Verify(options)
		certificate := findUntimelyCertificate(err)
		if certificate == nil || !options.CurrentTime.Before(certificate.NotBefore) {
			break
		}
		options.CurrentTime = getLater(certificate.NotBefore, time.Unix(c.issueUnixTime.Load(), 0))
	}
	return err
}

// findUntimelyCertificate returns the certificate that err reports as expired or not yet valid, or nil.
func findUntimelyCertificate(err error) *x509.Certificate {
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return invalid.Cert
	}
	return nil
}

// ExplainClockError adds the local time to an error that the local clock may have caused.
func ExplainClockError(err error) error {
	certificate := findUntimelyCertificate(err)
	if certificate == nil {
		return err
	}
	format := func(t time.Time) string { return t.UTC().Format(time.RFC3339) }
	return fmt.Errorf("%w; certificate %q is valid from %s to %s, and this machine's clock reads %s: correct the clock or renew the certificate",
		err, certificate.Subject.CommonName, format(certificate.NotBefore), format(certificate.NotAfter), format(time.Now()))
}
