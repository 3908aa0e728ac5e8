// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {BargeVerifier, Verdict} from "./BargeVerifier.sol";
import {BlobRef, Claim, Proofs} from "./Proofs.sol";

/// @title What Arbitrum Nitro's one-step prover calls for a batch that another layer holds
interface ICustomDAProofValidator {
    function validateReadPreimage(bytes32 certHash, uint256 offset, bytes calldata proof) external view returns (bytes memory);
    function validateCertificate(bytes calldata proof) external view returns (bool);
}

/// @title Settles a Nitro rollup's disputes about its batches on Barge. See docs/attestations.md. It has had no audit.
/// @dev It must judge every certificate as internal/node/connector/nitro/certificate.go does:
///      0x01 0x42 0x41 | length u16 | blob proof | commitment 32 | size u32    for a blob
///      0x01 0x42 0x41 | length u16 | blob proof | manifest                    for a payload of narrow pieces
contract BargeNitroValidator is ICustomDAProofValidator {
    /// @dev What a certificate says of its batch. The size is zero if it is malformed.
    struct Batch {
        BlobRef blob; // that the proof is of
        uint256 proofEnd;
        uint256 size;
        bytes32 mask;
        uint256 piecesAt; // where in the certificate the commitments of the pieces begin
    }

    uint256 private constant PROOF_AT = 5;
    uint256 private constant PIECE_SIZE = 96 * 1024;
    uint256 private constant MAX_PIECES = 128;
    uint256 private constant MAX_CERTIFICATE_SIZE = 8192;
    bytes private constant DECLARATION = "barge/1/nitro/attested";

    BargeVerifier public immutable VERIFIER;
    /// @notice From the batch of this number on, the rollup takes only attested certificates, and its nodes skip any other.
    /// @dev Nitro does not say which batch is disputed. So this must become the rollup's validator only when every earlier
    /// batch that is a pointer has been confirmed, and can be disputed no more.
    uint64 public immutable FIRST_BATCH;
    /// @notice The scope of the rollup's previous validator, which still says which earlier batches are skipped. Zero if it had none.
    bytes32 public immutable EARLIER_SCOPE;
    string public namespace;

    /// @notice The verifier lacks a charter or an order. Give it those, and ask the node for a new proof.
    error Undecided();
    error FalseProof();
    /// @notice The first batch must be above that of the earlier scope, whose batches would else be judged anew.
    error FirstBatchTooLow();

    /// @param declared The proof that the namespace has the declaration. No node then issues a pointer there, which this would call invalid.
    constructor(BargeVerifier verifier, string memory namespace_, uint64 firstBatch, bytes memory declared, bytes32 earlierScope) {
        BlobRef memory declaration = BlobRef(namespace_, sha256(DECLARATION), uint32(DECLARATION.length), false);
        require(verifier.judge(declaration, declared) == Verdict.Valid, FalseProof());
        require(earlierScope == 0 || firstBatch > uint64(bytes8(earlierScope << 64)), FirstBatchTooLow());
        (VERIFIER, namespace, FIRST_BATCH, EARLIER_SCOPE) = (verifier, namespace_, firstBatch, earlierScope);
    }

    /// @notice What the rollup's nodes must have in their URL. It binds them to this chain, namespace, first height, first batch and earlier scope.
    function scope() external view returns (bytes32) {
        bytes memory first = abi.encodePacked(VERIFIER.FIRST_HEIGHT(), FIRST_BATCH);
        bytes32 sum = sha256(bytes.concat("barge/1/nitro\x00", VERIFIER.GENESIS(), first, bytes(namespace)));
        return bytes32(bytes.concat(first, EARLIER_SCOPE == 0 ? sum : sha256(bytes.concat(sum, EARLIER_SCOPE))));
    }

    /// @notice Says whether a certificate is valid. The rest of the proof can make that known, and can never change it.
    /// @dev It reverts only where false could be the wrong answer, and would let a dishonest party win.
    /// @param proof size u64 | certificate | claimed u8 | perhaps a dating: salt u64 | length u8 | any namespace | blob proof
    function validateCertificate(bytes calldata proof) external view returns (bool) {
        (bytes calldata certificate, bytes calldata rest) = _split(proof);
        Batch memory batch = _parse(certificate);
        if (batch.size == 0) return false;
        Verdict verdict = VERIFIER.judge(batch.blob, certificate[PROOF_AT:batch.proofEnd]);
        require(verdict != Verdict.LacksOrder, Undecided());
        require(verdict != Verdict.Unknown || (rest.length > 9 && _isDated(keccak256(certificate), rest[1:])), Undecided());
        return verdict == Verdict.Valid;
    }

    /// @notice Returns up to 32 bytes of a batch. Nitro reads only that of a valid certificate, at multiples of 32.
    /// @param proof size u64 | certificate | the piece that has the offset, as it was posted
    function validateReadPreimage(bytes32 certHash, uint256 offset, bytes calldata proof) external view returns (bytes memory chunk) {
        (bytes calldata certificate, bytes calldata piece) = _split(proof);
        Batch memory batch = _parse(certificate);
        require(keccak256(certificate) == certHash && batch.size > 0 && offset % 32 == 0, FalseProof());
        if (offset >= batch.size) return chunk;
        require(sha256(piece) == bytes32(certificate[batch.piecesAt + 32 * (offset / PIECE_SIZE):]), FalseProof());

        bytes32 word = bytes32(piece[offset % PIECE_SIZE:]);
        if (offset % PIECE_SIZE == 0) word ^= batch.mask;
        chunk = new bytes(batch.size - offset < 32 ? batch.size - offset : 32);
        for (uint256 i = 0; i < chunk.length; ++i) {
            chunk[i] = word[i];
        }
    }

    /// @dev A dating shows that a block of the verifier's newest charter and era holds the certificate's hash.
    /// The certificate is then older than that block, so any charter or era that the verifier lacks is made up.
    function _isDated(bytes32 certHash, bytes calldata dating) private view returns (bool) {
        uint256 proofAt = 9 + uint256(uint8(dating[8]));
        if (proofAt > dating.length) return false;
        BlobRef memory note = BlobRef(string(dating[9:proofAt]), sha256(bytes.concat(certHash, dating[:8])), 40, false);
        if (VERIFIER.judge(note, dating[proofAt:]) != Verdict.Valid) return false;
        Claim memory c = Proofs.claim(dating[proofAt:]);
        return c.era == VERIFIER.era() && c.charter + 1 == VERIFIER.nextCharter();
    }

    /// @dev A proof that is too short gives an empty certificate.
    function _split(bytes calldata proof) private pure returns (bytes calldata certificate, bytes calldata rest) {
        uint256 end = 8 + uint256(uint64(bytes8(proof)));
        if (end > proof.length) return (proof[:0], proof[:0]);
        return (proof[8:end], proof[end:]);
    }

    function _parse(bytes calldata certificate) private view returns (Batch memory batch) {
        if (certificate.length < PROOF_AT || certificate.length > MAX_CERTIFICATE_SIZE || bytes3(certificate) != 0x014241) return batch;
        batch.proofEnd = PROOF_AT + uint16(bytes2(certificate[3:]));
        if (batch.proofEnd > certificate.length) return batch;
        bytes calldata rest = certificate[batch.proofEnd:];
        if (rest.length != 36) {
            _parseManifest(batch, rest);
        } else if (uint32(bytes4(rest[32:])) <= PIECE_SIZE) {
            batch.blob = BlobRef(namespace, bytes32(rest), uint32(bytes4(rest[32:])), false);
            (batch.size, batch.piecesAt) = (batch.blob.size, batch.proofEnd);
        }
        // Nitro reads until it gets fewer than 32 bytes, and its prover refuses a read of none.
        if (batch.size % 32 == 0) batch.size = 0;
    }

    /// @dev "barge/4/manifest" 0x00 | length u8 | namespace | size u32 | salt u64 | mask 32 | commitment 32...
    function _parseManifest(Batch memory batch, bytes calldata manifest) private view {
        string memory name = namespace;
        bytes memory start = abi.encodePacked("barge/4/manifest\x00", uint8(bytes(name).length), name);
        uint256 piecesAt = start.length + 44;
        if (manifest.length < piecesAt || keccak256(manifest[:start.length]) != keccak256(start)) return;
        uint256 size = uint32(bytes4(manifest[start.length:]));
        uint256 pieces = (size + PIECE_SIZE - 1) / PIECE_SIZE;
        batch.mask = bytes32(manifest[piecesAt - 32:]);
        if (pieces > MAX_PIECES || manifest.length != piecesAt + 32 * pieces || batch.mask == 0) return;
        batch.blob = BlobRef(name, sha256(manifest), uint32(manifest.length), true);
        (batch.size, batch.piecesAt) = (size, batch.proofEnd + piecesAt);
    }
}
