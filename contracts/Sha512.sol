// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// @title SHA-512 of FIPS 180-4, which Ed25519 needs and Ethereum lacks
library Sha512 {
    bytes private constant INITIAL =
        hex"6a09e667f3bcc908_bb67ae8584caa73b_3c6ef372fe94f82b_a54ff53a5f1d36f1"
        hex"510e527fade682d1_9b05688c2b3e6c1f_1f83d9abfb41bd6b_5be0cd19137e2179";
    bytes private constant ROUNDS =
        hex"428a2f98d728ae22_7137449123ef65cd_b5c0fbcfec4d3b2f_e9b5dba58189dbbc_3956c25bf348b538"
        hex"59f111f1b605d019_923f82a4af194f9b_ab1c5ed5da6d8118_d807aa98a3030242_12835b0145706fbe"
        hex"243185be4ee4b28c_550c7dc3d5ffb4e2_72be5d74f27b896f_80deb1fe3b1696b1_9bdc06a725c71235"
        hex"c19bf174cf692694_e49b69c19ef14ad2_efbe4786384f25e3_0fc19dc68b8cd5b5_240ca1cc77ac9c65"
        hex"2de92c6f592b0275_4a7484aa6ea6e483_5cb0a9dcbd41fbd4_76f988da831153b5_983e5152ee66dfab"
        hex"a831c66d2db43210_b00327c898fb213f_bf597fc7beef0ee4_c6e00bf33da88fc2_d5a79147930aa725"
        hex"06ca6351e003826f_142929670a0e6e70_27b70a8546d22ffc_2e1b21385c26c926_4d2c6dfc5ac42aed"
        hex"53380d139d95b3df_650a73548baf63de_766a0abb3c77b2a8_81c2c92e47edaee6_92722c851482353b"
        hex"a2bfe8a14cf10364_a81a664bbc423001_c24b8b70d0f89791_c76c51a30654be30_d192e819d6ef5218"
        hex"d69906245565a910_f40e35855771202a_106aa07032bbd1b8_19a4c116b8d2d0c8_1e376c085141ab53"
        hex"2748774cdf8eeb99_34b0bcb5e19b48a8_391c0cb3c5c95a63_4ed8aa4ae3418acb_5b9cca4f7763e373"
        hex"682e6ff3d6b2b8a3_748f82ee5defb2fc_78a5636f43172f60_84c87814a1f0ab72_8cc702081a6439ec"
        hex"90befffa23631e28_a4506cebde82bde9_bef9a3f7b2c67915_c67178f2e372532b_ca273eceea26619c"
        hex"d186b8c721c0c207_eada7dd6cde0eb1e_f57d4f7fee6ed178_06f067aa72176fba_0a637dc5a2c898a6"
        hex"113f9804bef90dae_1b710b35131c471b_28db77f523047d84_32caab7b40c72493_3c9ebe0a15c9bebc"
        hex"431d67c49c100d4c_4cc5d4becb3e42b6_597f299cfc657e2a_5fcb6fab3ad6faec_6c44198c4a475817";

    function hash(bytes memory data) internal pure returns (bytes32 first, bytes32 second) {
        bytes memory padded = abi.encodePacked(data, hex"80", new bytes(127 - (data.length + 16) % 128), uint128(8 * data.length));
        uint64[8] memory state;
        for (uint256 i = 0; i < 8; ++i) {
            state[i] = _word(INITIAL, i);
        }
        for (uint256 start = 0; start < padded.length / 8; start += 16) {
            _compress(state, _schedule(padded, start));
        }
        first = bytes32(abi.encodePacked(state[0], state[1], state[2], state[3]));
        second = bytes32(abi.encodePacked(state[4], state[5], state[6], state[7]));
    }

    function _schedule(bytes memory padded, uint256 start) private pure returns (uint64[80] memory w) {
        unchecked {
            for (uint256 t = 0; t < 16; ++t) {
                w[t] = _word(padded, start + t);
            }
            for (uint256 t = 16; t < 80; ++t) {
                (uint64 x, uint64 y) = (w[t - 15], w[t - 2]);
                w[t] = w[t - 16] + (_rotate(x, 1) ^ _rotate(x, 8) ^ (x >> 7)) + w[t - 7] + (_rotate(y, 19) ^ _rotate(y, 61) ^ (y >> 6));
            }
        }
    }

    function _compress(uint64[8] memory state, uint64[80] memory w) private pure {
        bytes memory rounds = ROUNDS;
        uint64[8] memory v = state;
        unchecked {
            for (uint256 t = 0; t < 80; ++t) {
                (uint64 a, uint64 e) = (v[0], v[4]);
                uint64 t1 = v[7] + (_rotate(e, 14) ^ _rotate(e, 18) ^ _rotate(e, 41)) + ((e & v[5]) ^ (~e & v[6]));
                t1 += _word(rounds, t) + w[t];
                uint64 t2 = (_rotate(a, 28) ^ _rotate(a, 34) ^ _rotate(a, 39)) + ((a & v[1]) ^ (a & v[2]) ^ (v[1] & v[2]));
                v = [t1 + t2, a, v[1], v[2], v[3] + t1, e, v[5], v[6]];
            }
            for (uint256 i = 0; i < 8; ++i) {
                state[i] += v[i];
            }
        }
    }

    function _rotate(uint64 x, uint8 bits) private pure returns (uint64) {
        return uint64((uint256(x) << 64 | x) >> bits);
    }

    function _word(bytes memory data, uint256 index) private pure returns (uint64 word) {
        assembly ("memory-safe") {
            word := and(mload(add(data, mul(8, add(index, 1)))), 0xffffffffffffffff)
        }
    }
}
