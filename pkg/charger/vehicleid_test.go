package charger

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashVehicleID(t *testing.T) {
	// Firmware in other languages computes this value too.
	require.Equal(t, "b5d4045c3f466fa91fe2cc6abe79232a", hex.EncodeToString(HashVehicleID(" abc ")))
	for _, id := range []string{"VID:0A1B2C3D4E5F", "0a:1b:2c:3d:4e:5f", "0A-1B-2C-3D-4E-5F"} {
		require.Equal(t, HashVehicleID("0A1B2C3D4E5F"), HashVehicleID(id), id)
	}
	require.NotEqual(t, HashVehicleID("van-1"), HashVehicleID("van1"))
	require.Nil(t, HashVehicleID(" "))
}
