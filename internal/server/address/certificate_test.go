package address

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestOnlyThePublishedCertificateIsAccepted(t *testing.T) {
	p := &Publisher{Directory: t.TempDir()}
	publish := func(content string) {
		require.NoError(t, p.PublishCertificate(&tls.Certificate{Certificate: [][]byte{[]byte(content)}}))
	}
	publish("first")
	clientConfig := BuildTLSConfig(p.Directory)
	for _, published := range []string{"first", "second"} {
		publish(published)
		for _, presented := range []string{"first", "second"} {
			err := clientConfig.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Raw: []byte(presented)}}})
			if (err == nil) != (presented == published) {
				t.Errorf("verification of %q against %q = %v", presented, published, err)
			}
		}
	}
	require.NoError(t, p.PublishCertificate(nil))
	if BuildTLSConfig(p.Directory) != nil {
		t.Error("a server without TLS has a published certificate")
	}
}
