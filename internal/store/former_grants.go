package store

import (
	"cmp"
	"errors"

	"github.com/portmere/coppice/internal/store/layout"
)

// WithFormerAccess returns a Handle whose Merge, StageBodies and replicated edits also accept what one of the results of list
// permits by itself. Those grants allow no read and no new edit. list may run under a document's lock, so it must not write or read a document of this database.
func (h *Handle) WithFormerAccess(list func() ([]Access, error)) *Handle {
	extended := *h
	extended.listFormerAccess = list
	return &extended
}

// WithHistoryAccess is WithFormerAccess for ReceiveHistory. Records follow their documents, whose upload ends a former grant,
// so list must include the ended ones.
func (h *Handle) WithHistoryAccess(list func() ([]Access, error)) *Handle {
	extended := *h
	extended.listHistoryAccess = list
	return &extended
}

// tryFormerAccess runs operation with h and, while it returns ErrForbidden, with each former Access.
func (h *Handle) tryFormerAccess(operation func(*Handle) error) error {
	refusal := operation(h)
	if !errors.Is(refusal, ErrForbidden) || h.listFormerAccess == nil {
		return refusal
	}
	former, err := h.listFormerAccess()
	for _, access := range former {
		lenient := *h
		lenient.replaceWriteRules(access)
		if err := operation(&lenient); !errors.Is(err, ErrForbidden) {
			return err
		}
	}
	return cmp.Or(err, refusal)
}

// replaceWriteRules makes the write rules use access. h stays untrusted, and keeps its name.
func (h *Handle) replaceWriteRules(access Access) {
	h.read, h.write = layout.NewChannelSet(access.Read, access.ReadAll), layout.NewChannelSet(access.Write, access.WriteAll)
	h.access = Access{Name: h.access.Name, Read: access.Read, ReadAll: access.ReadAll && !access.WriteAll, Write: access.Write, WriteAll: access.WriteAll, Tier: h.access.Tier}
}

// CheckUploadGrant returns an error that wraps ErrForbidden unless the present or a former Access of h has a write grant.
func (h *Handle) CheckUploadGrant() error {
	return h.tryFormerAccess(func(h *Handle) error { return h.checkWriteRules("", new(layout.Header), nil) })
}
