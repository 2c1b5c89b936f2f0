package revtree

import (
	"bytes"
	"encoding/binary"
)

// A PackedTransfer separates what a compressor can shrink from what it cannot.
type PackedTransfer struct {
	// Structure is the transfer without its bodies, and with a code for each revision hash.
	Structure []byte
	// Verbatim holds the binary hashes and the bodies, in their order.
	Verbatim []byte
}

// The codes of a revision hash.
const (
	// hashVerbatim stands for the next binary hash in Verbatim.
	hashVerbatim = iota
	// hashInline is followed by an encoded hash.
	hashInline
	// hashInBasis is followed by the offset of a binary hash in the basis. Only a leaf's id and its
	// oldest ancestor may use it, which bounds the expansion.
	hashInBasis

	maxSearchedBasisBytes = 2 << 10
)

// walkTransfer advances d through a transfer that ConvertTransferBodies accepts, or through its
// structure. It passes everything but the hashes and bodies to keep. visitHash and visitBody must
// consume what d holds of those.
func walkTransfer(d *decoder, keep func([]byte), visitHash func(mayBeInBasis bool), visitBody func(length uint64)) {
	start := d.data
	keepRead := func() { keep(start[:len(start)-len(d.data)]) }
	for range d.skipTransferHeader() {
		d.readUvarint()
		keepRead()
		visitHash(true)
		start = d.data
		d.skipLeafFields()
		ancestorCount := d.readCount("ancestor", MaxPathLength-1, 1)
		d.readUvarint()
		keepRead()
		for index := range ancestorCount {
			visitHash(index == ancestorCount-1)
		}
		start = d.data
		bodyCode := d.readUvarint()
		if keepRead(); bodyCode > 0 {
			visitBody(bodyCode - 1)
		}
		start = d.data
	}
}

// PackTransfer appends the packed form of a transfer that answers encodedBasis and that
// ConvertTransferBodies accepts. It passes each body to visitBody.
func PackTransfer(dst PackedTransfer, transfer, encodedBasis []byte, visitBody func([]byte)) (PackedTransfer, error) {
	d, structure, verbatim := decoder{data: transfer}, dst.Structure, dst.Verbatim
	encodedBasis = encodedBasis[:min(len(encodedBasis), maxSearchedBasisBytes)]
	walkTransfer(&d, func(data []byte) { structure = append(structure, data...) }, func(mayBeInBasis bool) {
		encodedHash, offset := d.readEncodedHash(), -1
		if len(encodedHash) == 0 || encodedHash[0] != 0 {
			structure = append(append(structure, hashInline), encodedHash...)
			return
		}
		if mayBeInBasis {
			offset = bytes.Index(encodedBasis, encodedHash[1:])
		}
		if offset >= 0 {
			structure = binary.AppendUvarint(append(structure, hashInBasis), uint64(offset))
		} else {
			structure, verbatim = append(structure, hashVerbatim), append(verbatim, encodedHash[1:]...)
		}
	}, func(length uint64) {
		body := d.readBytes(length)
		visitBody(body)
		verbatim = append(verbatim, body...)
	})
	return PackedTransfer{structure, verbatim}, d.checkEnd()
}

// UnpackTransfer is the inverse of PackTransfer, for untrusted bytes. It returns at most twice
// their length, and 1 KiB more.
func UnpackTransfer(packed PackedTransfer, encodedBasis []byte) ([]byte, error) {
	d, verbatim := decoder{data: packed.Structure}, decoder{data: packed.Verbatim}
	dst := make([]byte, 0, len(packed.Structure)+len(packed.Verbatim)+2*binaryHashLength)
	walkTransfer(&d, func(data []byte) { dst = append(dst, data...) }, func(mayBeInBasis bool) {
		switch code := d.readByte(); {
		case d.err != nil:
		case code == hashVerbatim:
			dst = append(append(dst, 0), verbatim.readBytes(binaryHashLength)...)
		case code == hashInline:
			dst = append(dst, d.readEncodedHash()...)
		case code == hashInBasis && mayBeInBasis:
			source := decoder{data: encodedBasis}
			source.readBytes(d.readUvarint())
			if dst = append(append(dst, 0), source.readBytes(binaryHashLength)...); source.err != nil {
				d.reportInvalid("a hash lies outside the basis")
			}
		default:
			d.reportInvalid("unknown hash code")
		}
	}, func(length uint64) { dst = append(dst, verbatim.readBytes(length)...) })
	if err := d.checkEnd(); err != nil {
		return dst, err
	}
	return dst, verbatim.checkEnd()
}
