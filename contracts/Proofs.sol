// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// @notice What a quorum signs about a committed block.
struct Claim {
    uint64 era;
    uint64 height;
    uint64 charter; // the number of the one that governs the block
    bytes32 hash;
    bytes32 roll; // the SHA-256 of that charter's roll
    bytes32 nextRoll; // likewise for the one that is pending, or zero
    bytes32 rows; // the root above all the block's blobs
}

/// @notice What a block says about one blob.
struct BlobRef {
    string namespace;
    bytes32 commitment; // the SHA-256 of its bytes
    uint32 size;
    bool isManifest; // of a payload, all of whose pieces the validators have checked
}

/// @title The encodings of proofs, which are those of chain/attestation.go and chain/blobproof.go
/// @dev attested:   claim 160 | signature 192 | length u8 | signers
///      blob proof: attested | offset u16 | blobs u16 | row u16 | rows u16 | length u16 | skips | count u8 | hashes | count u8 | hashes
library Proofs {
    uint256 internal constant CLAIM_SIZE = 160;
    uint256 internal constant SIGNATURE_SIZE = 192;
    uint256 internal constant SIGNERS_AT = CLAIM_SIZE + SIGNATURE_SIZE + 1;
    uint256 internal constant MAX_BLOB_SIZE = 128 * 1024;

    /// @notice Returns the size of the attestation with which a proof begins, or zero if that is malformed.
    function attestedSize(bytes calldata proof) internal pure returns (uint256 size) {
        if (proof.length < SIGNERS_AT) return 0;
        uint256 signers = uint8(proof[SIGNERS_AT - 1]);
        size = SIGNERS_AT + signers;
        if (signers > 128 || size > proof.length || (signers > 0 && proof[size - 1] == 0)) return 0;
    }

    /// @dev era u64 | height u64 | hash 32 | charter u64 | roll 32 | next from u64 | next roll 32 | rows 32
    function claim(bytes calldata proof) internal pure returns (Claim memory c) {
        (c.era, c.height, c.charter) = (uint64(bytes8(proof)), uint64(bytes8(proof[8:])), uint64(bytes8(proof[48:])));
        (c.hash, c.roll, c.nextRoll, c.rows) = (bytes32(proof[16:]), bytes32(proof[56:]), bytes32(proof[96:]), bytes32(proof[128:]));
    }

    /// @dev A brief header begins: 0 u8 | version u8 | length u8 | chain id | validators 32 | charter 32 | wait u8 | if that is not 0, next 32 | height u64 | parent 32
    function parent(bytes calldata header) internal pure returns (bytes32) {
        uint256 waitAt = 3 + uint256(uint8(header[2])) + 64;
        return bytes32(header[waitAt + (header[waitAt] == 0 ? 9 : 41):]);
    }

    /// @notice Says whether a proof is well formed, and leads from a blob that is not skipped to its claim. It never reverts.
    function shows(bytes calldata proof, BlobRef memory ref) internal pure returns (bool) {
        uint256 start = attestedSize(proof);
        uint256 name = bytes(ref.namespace).length;
        if (start == 0 || name > 32 || ref.size == 0 || ref.size > MAX_BLOB_SIZE) return false;
        uint32 marked = ref.isManifest ? ref.size | 0x8000_0000 : ref.size;
        (bytes32 root, bool ok) = _root(proof[start:], sha256(abi.encodePacked(hex"00", uint8(name), ref.namespace, ref.commitment, marked)));
        return ok && root == claim(proof).rows;
    }

    /// @notice Says whether a set, with one bit for each number, has one.
    function has(bytes calldata set, uint256 number) internal pure returns (bool) {
        return number >> 3 < set.length && (uint8(set[number >> 3]) >> (number & 7)) & 1 == 1;
    }

    function _root(bytes calldata path, bytes32 leaf) private pure returns (bytes32 hash, bool ok) {
        if (path.length < 10) return (0, false);
        uint256 inRow = 10 + _u16(path, 8);
        if (inRow >= path.length) return (0, false);
        uint256 above = inRow + 1 + 32 * uint256(uint8(path[inRow]));
        if (above >= path.length || above + 1 + 32 * uint256(uint8(path[above])) != path.length) return (0, false);

        (hash, ok) = _climb(leaf, _u16(path, 0), _u16(path, 2), path[inRow + 1:above]);
        // A skipped blob has a true path, and is not in its block.
        if (!ok || has(path[10:inRow], _u16(path, 0))) return (0, false);
        hash = sha256(bytes.concat(hex"00", hash, path[2:4], path[10:inRow]));
        return _climb(hash, _u16(path, 4), _u16(path, 6), path[above + 1:]);
    }

    /// @dev The tree is that of RFC 6962: a node without a neighbour moves up unchanged.
    function _climb(bytes32 hash, uint256 index, uint256 leaves, bytes calldata neighbours) private pure returns (bytes32, bool) {
        if (index >= leaves) return (0, false);
        for (; leaves > 1; (index, leaves) = (index / 2, (leaves + 1) / 2)) {
            if (index ^ 1 >= leaves) continue;
            if (neighbours.length == 0) return (0, false);
            bytes32 other = bytes32(neighbours);
            hash = sha256(index % 2 == 0 ? bytes.concat(hex"01", hash, other) : bytes.concat(hex"01", other, hash));
            neighbours = neighbours[32:];
        }
        return (hash, neighbours.length == 0);
    }

    function _u16(bytes calldata data, uint256 offset) private pure returns (uint256) {
        return uint16(bytes2(data[offset:]));
    }
}
