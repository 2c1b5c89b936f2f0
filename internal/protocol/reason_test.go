package protocol

import (
	"bytes"
	"testing"
)

func TestReasonCodeOutranksItsTextUnlessOmitted(t *testing.T) {
	const text = "disk is full"
	sent := &Notice{Refused: []Deferral{{"a", text, ReasonRefused}}}
	legacyFrame := encodeFrame(t, OmitReasonCodes(sent), false)
	if !bytes.Equal(legacyFrame, encodeFrame(t, &Notice{Refused: []Deferral{{ID: "a", Reason: text}}}, false)) {
		t.Error("OmitReasonCodes has left a code in the frame")
	}
	for expected, frame := range map[ReasonCode][]byte{ReasonRefused: encodeFrame(t, sent, false), ReasonDiskFull: legacyFrame} {
		message, err := decodeFrame(new(Framer), frame)
		if notice, isNotice := message.(*Notice); err != nil || !isNotice || notice.Refused[0] != (Deferral{"a", text, expected}) {
			t.Errorf("decoded %+v, %v; expected the code %s", message, err, expected)
		}
	}
}
