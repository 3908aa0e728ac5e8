// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// @title BLS12-381 signatures with keys in G1, on the precompiles of EIP-2537
/// @dev Barge writes a number in 48 bytes, and the precompiles take it in 64.
library Bls {
    uint256 internal constant SIGNATURE_SIZE = 192;

    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant G2_ADD = address(0x0d);
    address private constant PAIRING = address(0x0f);
    address private constant MAP_TO_G2 = address(0x11);

    /// @dev Four times the price of two pairs. A precompile that refuses its input takes all the gas that it is given.
    uint256 private constant PAIRING_GAS = 420_000;

    bytes private constant DOMAIN = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_\x2b"; // with its length
    bytes private constant MODULUS =
        hex"1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
    bytes private constant MINUS_GENERATOR = hex"00000000000000000000000000000000"
        hex"17f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
        hex"00000000000000000000000000000000"
        hex"114d1d6855d545a8aa7d76c8cf2e21f267816aef1db507c96655b9d5caac42364e6f38ba0ecb751bad54dcd6b939c2ca";

    /// @notice The call has too little gas, or the chain lacks EIP-2537.
    error PrecompileFailed();

    /// @notice Adds the key at an offset of some bytes to a sum, which begins as zeros.
    /// @dev The sum's second half is room for the key.
    function addKey(bytes32[8] memory sum, bytes memory keys, uint256 offset) internal view {
        address adder = G1_ADD;
        bool ok;
        assembly ("memory-safe") {
            let key := add(add(keys, 32), offset)
            mcopy(add(sum, 144), key, 48)
            mcopy(add(sum, 208), add(key, 48), 48)
            ok := staticcall(gas(), adder, sum, 256, sum, 128)
        }
        require(ok, PrecompileFailed());
    }

    /// @notice Says whether a signature is that of a sum of keys. A lack of gas reverts, and never gives false.
    function verify(bytes32[8] memory sum, bytes memory message, bytes calldata signature) internal view returns (bool) {
        if (keccak256(signature) == keccak256(new bytes(SIGNATURE_SIZE))) return false;
        bytes memory point = _hashToCurve(message);
        bytes memory pairs = bytes.concat(sum[0], sum[1], sum[2], sum[3], point, MINUS_GENERATOR);
        bytes memory padded;
        for (uint256 start = 0; start < SIGNATURE_SIZE; start += 48) {
            padded = bytes.concat(padded, bytes16(0), signature[start:start + 48]);
        }
        (bool ok, bytes memory result) = PAIRING.staticcall{gas: PAIRING_GAS}(bytes.concat(pairs, padded));
        if (ok) return abi.decode(result, (bool));

        // The signature is outside the group, or else the gas was too little. Then a point in the group fails too.
        (ok,) = PAIRING.staticcall{gas: PAIRING_GAS}(bytes.concat(pairs, point));
        require(ok, PrecompileFailed());
        return false;
    }

    /// @dev RFC 9380, with expand_message_xmd.
    function _hashToCurve(bytes memory message) private view returns (bytes memory) {
        bytes32 seed = sha256(bytes.concat(new bytes(64), message, hex"010000", DOMAIN));
        bytes[4] memory numbers;
        bytes32 low;
        for (uint8 i = 0; i < 4; ++i) {
            bytes32 high = sha256(abi.encodePacked(seed ^ low, 2 * i + 1, DOMAIN));
            low = sha256(abi.encodePacked(seed ^ high, 2 * i + 2, DOMAIN));
            numbers[i] = _call(MODEXP, bytes.concat(abi.encode(64, 1, 64, high, low), hex"01", bytes16(0), MODULUS));
        }
        bytes memory first = _call(MAP_TO_G2, bytes.concat(numbers[0], numbers[1]));
        return _call(G2_ADD, bytes.concat(first, _call(MAP_TO_G2, bytes.concat(numbers[2], numbers[3]))));
    }

    function _call(address precompile, bytes memory input) private view returns (bytes memory) {
        (bool ok, bytes memory output) = precompile.staticcall(input);
        require(ok && output.length > 0, PrecompileFailed());
        return output;
    }
}
